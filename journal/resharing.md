# Resharing off the ledger, with complaints

A new committee needs shares of the same key. With f hostile and k absent there are exactly q honest validators, so no honest dealer may
ever be excluded, and no honest share may be revealed.

The papers themselves were not at hand. What was read: the module documentation of Commonware's BLS12-381 resharing, which follows Desmedt and
Jajodia, and summaries of proactive secret sharing. The options below were compared by argument, and only the last was built.

| option | why not |
| --- | --- |
| dealers reveal the values of recipients that do not acknowledge | every honest dealer reveals the same absent validator's value, so its new share is public. The attacker then signs for f + k |
| publicly verifiable encryption | a large new proof system, and an estimated 90 KB a dealing at n = 120 |
| dealings on the ledger | validators would author bundles, the executor would decode 9,000 G2 points, and ciphertexts under long-term keys would make old shares recoverable for ever |
| complaints without proof | f false complaints exclude honest dealers, and none is spare |
| one decryption key for each recipient, revealed in a complaint | it also opens the honest dealers' values |
| **one in-memory HPKE key for each pair, and an untrusted coordinator** | chosen: a complaint is that key, so there is no zero-knowledge proof |

The price is a second operation. A hostile coordinator and f validators could leave f + k honest validators without shares, so the operators
approve the activation separately, and see who has not confirmed.

Two first drafts were wrong:

- Recovery let the requester choose each helper's masks. With the sets {a}, {b} and {a, b} it solves for the helper's share. Masks are now bound to their set.
- A validator kept its last four pending shares. One operator could then repeat the resharing until the confirmed shares were gone, and the
  activation would have destroyed the key. Only a later plan or epoch drops one now.

A validator that rotated its keys never got its share, because it still listened with its old TLS key. Recovery hid that from the test, and a model-made review found it.

At n = 120, with 33 hostile participants of five kinds and 10 absent ones in one process, a resharing ends with exactly the 77 honest
confirmations, and names the 21 dealers that sent something invalid. That takes about 23 s of one core for all 120 together, in a test build.

## Key handling in the simulator

In 0.2.0 the simulator built activations itself and had no key files, so four faults that halt a validator or the network passed every seed:

| fault | fix |
| --- | --- |
| a validator that was stopped during its own key rotation stayed in the old epoch, because its peers refused its old TLS key | any key may exchange committee proofs, and a validator whose round stalls for 2 s starts that itself |
| with no spare validator, the rotating one alone certified the boundary, and then had no mesh link to anyone | the same exchange |
| a successor that exited right after its handover needed an attestation | it records its unused share in the mirror when it confirms. The key file cannot be that evidence, because it may be a backup |
| a validator that missed a handover deleted its active share in the next resharing | it takes no step of a later epoch until it has entered that |

Those decisions moved into `Membership`, whose I/O is behind traits. The simulator now kills or cuts off a machine at each of seven steps of each kind of change, with exactly q validators running.

Running the documented procedures in sequence found one more. After two of six validators had moved with `set-addresses`, a third could not recover its share: it opens its ledger only with the share,
and so knew the addresses of the last resharing. Storing newer addresses would not help a lost machine, so peers now answer the exchange with a proof of them.

## Validators that are reachable for moments

At n = 25 and 40 under attack, a resharing of 0.2.0 took 18 to 23 s and left out two or three validators. A TLS connection needs several round trips in a row, which a victim of a rotating cut-off never gets.

| change | reason |
| --- | --- |
| relay signed steps over the mesh, through one more validator every 500 ms | every mesh packet counts. The relays' order is random, because in the order of their responses Byzantine ones could be the first twelve |
| omit the current epoch from a relayed step | at n = 120 it took 48 KB, and up to 10 s to reach a validator that is free for 2 ms at a time |
| count a step's timeout from its latest reply, up to three timeouts | such victims reply one by one over several seconds |
| serve the requester with the least recent usage | 33 validators that repeated a dealing request made an honest step take 8 s, against a timeout of 3 s |
