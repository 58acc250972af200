# A scanner for plain XML

**Problem.** Parsing and checking a pacs.008 of 2 KB took 42 of 145 us at its debtor, and 16 us again at its creditor. `roxmltree` took 14 us of that, and searches by name and the schema's tables 11.

| option | parsing and checking, us | |
| --- | --- | --- |
| `roxmltree`, as before | 42 | |
| our tree from the tokens of `xmlparser` | not built | its tokenizer is that of `roxmltree` |
| our own complete parser | not built | no reference for what is well formed |
| **chosen:** a scanner for plain XML, and `roxmltree` for the rest | 26 | |

These are from profiles of `run --validators 6 --single-debtor --interface iso20022`, without LTO, on hyperthreads of a busy machine. The scan takes 5 to 7 us, and the structure check 1.5 in place of 5.

The scanner never refuses: it gives up, and `roxmltree` decides. A test compares both trees on 20,000 mutated documents in each run. A node has its name's hash, and a 64-bit filter of its children's, so a search for an absent element ends at once.

**Fuzzing.** The target `xml` ran 10.2 million inputs in 50 minutes of libFuzzer, and found no difference and no panic. Expat then judged the 7,164 UTF-8 files of its corpus, and disagreed on one:
`roxmltree` reads `<:a/>` as `a`. Such a name is now refused.

**Cost.** A document with CDATA, a character reference or a processing instruction is tokenized twice and has two trees for a moment, so it is slower than before.

**What failed.** One pass that classified each byte into three flags was not vectorized, and took 4 us. One pass for control characters and two `memchr` calls take 1.
