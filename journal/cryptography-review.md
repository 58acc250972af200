# Review of the cryptography

A model that wrote none of the code did this review. It is not an external audit. It covers `crates/crypto`,
`crates/ifma`, `crates/ceremony` and the packet protection in `crates/network`.

It found no forgery, wrong result or leak. It found two departures from the design and several checks without a test.

## Source

The ring VRF was written from memory of Noether and Goodell, "Triptych: logarithmic-sized linkable ring signatures with
applications". We compared it with the first author's LaTeX source: `paper-single/iacr.tex` in the GitHub repository
`SarangNoether/skunkworks`, commit `596a048`. We read it from the start through figure 3, which includes the protocol
(figures 1 and 2) and the proof of theorem 1. We did not open the published PDF (ePrint 2020/018), which may be a later
revision. We opened no other specification: the kernels' formulas were checked by reasoning and against the libraries.

## The ring VRF against the paper

The paper has `N = n^m` keys. The code has `m = 2` and `n = base`, and calls the challenge `e` where the paper has `xi`.

| figure 1 | code, in `ring/prover.rs` | result |
| --- | --- | --- |
| `a[j][0] = -sum(a[j][i])` | `complete_selectors(tails, 0)` | equal |
| `sigma[j][i] = delta(l[j], i)` | `Prover::new` | equal; the high digit comes first |
| `A, B, C, D` commit to `a`, `sigma`, `a (1 - 2 sigma)`, `-a^2` | `list_selector_terms` | equal |
| `X[j] = sum(p[k][j] M[k]) + rho[j] G` | `list_key_terms` | equal; `p[k][1]` is zero outside the prover's row and column |
| `Y[j] = U sum(p[k][j]) + rho[j] J` | `commit`, as `rho[j] J` | equal; the polynomials `p[k]` sum to `x^m`, so the first term is zero |
| `f`, `zA`, `zC`, `z` | `respond` | equal |

Each equation of figure 2 was removed in turn, by setting its weight to zero in `ring/verifier.rs`.

| figure 2 | code | tests that fail without it |
| --- | --- | --- |
| (1) `A + e B = Com(f, zA)` | opening | `only_opening_equation_rejects_wrong_opening`, `changed_truncated_or_extended_proof_is_rejected` |
| (2) `e C + D = Com(f (e - f), zC)` | bit | `only_bit_equation_rejects_wrong_bit_proof`, `only_bit_equation_rejects_combination_of_two_keys` (new), `changed_truncated_or_extended_proof_is_rejected` |
| (3) `sum(M[k] prod(f)) - sum(e^j X[j]) - z G = 0` | membership | `only_membership_equation_rejects_key_outside_ring` |
| (4) `U sum(prod(f)) - sum(e^j Y[j]) - z J = 0` | tag, with `e^2` for `sum(prod(f))` | `only_tag_equation_rejects_second_tag` |

`f[j][0] = e - sum(f[j][i])` is part of decoding, and `selection_of_two_keys_is_rejected` tests it. The new
`tests/ring_reference.rs` implements both figures without simplification. Each implementation accepts the other's tickets.

### Differences from the paper

- **The challenge includes the tag.** Figure 3 hashes only the message, the ring and the commitments. A prover could then
  solve equation 4 for `J` after seeing the challenge, and have any number of tags. The code was right to differ.
- **`U` changes each round.** Soundness holds for any `U`, and extraction gives `x J = U`, so a key has one tag in a round.
  `(G, x G, J, x J)` is a Diffie-Hellman tuple and `U` is a hash, so tags are pseudorandom and unlinkable under DDH in the
  random oracle model. This argument is ours, and informal.
- **Commitments use `G` for blinding**, where the paper has a separate `H`. Binding needs only unknown relations between
  the blinding generator and the hashed generators, and equations 1 and 2 contain no ring key.
- **Padding repeats the last key.** A padding cell proves the same tag, which a test now shows.
- **One weighted sum replaces four checks.** The four weights are full-width and depend on the whole proof.

### Constant time

The source has no branch or index that depends on the key, its index or the masks. To check the compiled code we
single-stepped `prove_ticket` in a release build under `ptrace`. We hashed each instruction address, and the base and index
registers of each explicit memory operand outside `libc`. The key, its index, the one-time key and the randomness all varied.

| build | ring size | indexes | steps in each run | instruction and address hashes |
| --- | --- | --- | --- | --- |
| kernels | 120 | 0, 60, 119 | 6,648,598 | identical |
| `library-arithmetic` | 6 | 0, 5 | 5,450,024 | identical |
| kernels, with a variable-time search for the key as a control | 120 | 60 | 6,649,579 | both differ from the first row |

This holds for one compiler version on x86-64, and says nothing about instructions with operand-dependent latency.

## Findings

1. **Receipts depended on the kernels.** `Receipt::verify` and clients used the hand-written pairing. They now call the
   signature verification of `blst`, which earlier measurements put at about 0.9 ms in place of 0.45, once for each header.
   Validators keep the kernel through `verify_certificate_with_kernels`. Their fallback is now that same `blst` call.
2. **The transcript was BLAKE3, not Merlin.** It was sound, but no measurement justified a construction of our own.
   Challenges and weights now come from Merlin. The ring's keys are absorbed once. We did not measure the cost again.
3. **The library path never ran in tests on a processor with IFMA**, and elsewhere the kernel tests passed silently.
   `.ci/run` now runs both paths, and skipped tests print a line.
4. **Correct checks had no test.** We removed 27 checks and transcript inputs, one at a time, and ran the tests of
   `pelham-crypto`. Only tests added by this review detected these 14:

   | removed | consequence |
   | --- | --- |
   | the tag, the commitments, the keys, the seed or the round in the ticket transcript | for the first two, any number of tags |
   | the commitment in the possession transcript | forged proofs of possession |
   | the responses in the weights' transcript | errors in two equations cancel |
   | the kernel's check of canonical point bytes, or of the sign | a second encoding, and so a second rank, for a tag |
   | canonical response scalars | malleable proofs |
   | random batch weights, or canonical `s` in a batch | validators disagree on a signature |
   | the G1 subgroup check, on either path | a second certificate for one header |

   No test detects the removal of the check for an identity tag. It is redundant: with `J = 0`, equation 4 requires
   `e^2 U = Y0 + e Y1`, which holds for at most two challenges.

## Kernels

| subject | result |
| --- | --- |
| Curve25519 limbs | Inputs below `2^51 + 2^15` give folded columns below `2^61`, so carries are below `2^10` and `19 * 2^10 < 2^15` restores the bound. |
| BLS12-381 limbs | The largest factor is `12 * 258 p < 2^13 p`, and the largest subtrahend `72 p`. A column holds at most 20 products below `2^56`. |
| exceptional points | Both addition laws are complete. Tests cover the identity, equal and opposite points, torsion and points outside G1. |
| subgroups | Shares are combined unchecked, and `blst` checks the result. A share with torsion gives the one certificate or none. |
| ZIP 215 | Batch and `ed25519-zebra` agree on all 14 small-order encodings of `R`, about 1,000 encodings near 0 and `p`, 64 torsion pairs and `s + l`. |

Random points never reach the limb bounds, so new tests compare both fields with `num-bigint` at those bounds. One run with
`PELHAM_KERNEL_TEST_FACTOR=300`, with the bound assertions enabled, found no difference in:

| cases | count |
| --- | --- |
| operand pairs, Curve25519 field; BLS12-381 field | 2,400,000; 1,200,000 |
| point encodings, each as Ristretto and as Edwards | 301,000 |
| Ristretto sums; Edwards sums; G1 sums | 108,000; 21,000; 66,000 |
| pairing checks | 90,000 |

## Other parts

These were read, and needed no change.

- **Threshold BLS.** Indexes must be distinct and in range, every combination is verified, keys are validated, and the
  ceremony checks that the share keys have degree exactly `q - 1`.
- **Merkle trees.** Leaves, nodes and the root have separate keys, the leaf padding is injective, and the root covers the
  leaf count, which fixes the shape. A node cannot pass as a leaf. Unused siblings are rejected.
- **Erasure commitment.** Encoding again makes all subsets agree, also for nonzero padding. The bundle signs the length.
- **Ceremony.** Signatures cover the plan, step and author, and ciphertexts the plan, dealer and recipient. Echoes detect
  two commitments before any verdict. A complaint reveals a decryption key, but its author never confirms that attempt.
- **Mesh packets.** Each TLS handshake exports a fresh secret, and each direction has its own key, so reflection fails.
  The packet number is the nonce, and resets only when the session's keys are discarded. A restart of either side needs
  a new handshake. A replayed packet can only fill a gap in the stream with the bytes that belong there.

## Remaining risks

- The election seed is fixed. Whoever steals a ring key can recognize that member's past tags and compute its future ones.
- Mesh keys derive from one secret until either process restarts, so a memory disclosure exposes that session's past
  packets. Resuming a memory snapshot of a validator would repeat nonces.
- The ring VRF has no security proof as a whole, and the kernels' bounds are not machine-checked.
- Not checked: the libraries themselves, other architectures, and the message for skipped kernel tests, since this
  machine has IFMA. The ceremony and the mesh got no new tests.
