# Linked reservations form a ring

## Problem

The legs of a payment versus payment carry one hash of all legs, which is public once the first is executed. If the ledger collected legs by that hash alone, any member could add a false leg.
That spoils the link, or makes the ledger search the subsets.

## Options

| option | verdict |
| --- | --- |
| each leg lists all debtors | 32 more bytes in every instruction's memory, or a hash short enough for a participant to find a collision |
| each leg carries the other legs as instructions without entries | gateways, look-ups and the sampling of old ids would all need an exception |
| each leg names the debtors of its two neighbors | 5 bytes. A leg counts only if its neighbor names it too. Chosen |

With one neighbor, a failure could be passed on in one direction only. With two, it reaches every open leg unless two are missing, and then the rest expire at their own deadlines.

Transfers of one debtor do not use the ring, because their first outcome must be final. An incomplete run of them is no malformed bundle: it gets `linked_failed`,
so a client that signs the rest of a partly executed bundle again gets an answer.
