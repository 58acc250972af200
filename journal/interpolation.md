# Short interpolation weights

## Problem

Combining 77 shares is a multiscalar multiplication by Lagrange coefficients. Modulo the group order these have 255 bits,
although the evaluation points are integers up to 120. The sum took about 2.7 of a combination's 3.7 ms.

## Options

| option | scalar bits | combine and verify, us |
| --- | --- | --- |
| coefficients modulo the order | 255 | 3687 / 3692 / 3736 for random indexes; 2745 / 2840 / 4878 for indexes 0 to 76 |
| integer weights, then one division | 176 to 207 at most, in three random sets; 74 for indexes 0 to 76 | 2559 / 2563 / 3547; 1516 / 1521 / 1532 |

These are medians of three runs on a shared machine, both in `blst`, without the kernels.

Each barycentric weight is the inverse of a product of small differences. Factoring the differences gives the least common
multiple of those products by counting exponents, with no big integers. Multiplying by it leaves integer weights, and one
scalar multiplication removes the common factor from the sum. Weights that exceed the order, as in large committees,
reduce modulo the order and stay correct.

## Wrong guess

We expected about 110 bits for a random set. It is nearer 170 on average, so the gain is 30%, and 46% for consecutive
indexes. A caller with more than a quorum of shares should pass them in ascending order, which makes the set denser.

## Choice

Integer weights. A stronger idea, replacing the pairing check by a consistency check against one's own share, is unsound:
two colluding signers know the evaluation points and can make their errors cancel.
