# The client made valid links fail for good

## Found

Model testers, with four scripts for a retry, four for a key change and one for a Byzantine gateway. A design review predicted all three from the code.

## Symptoms

| trigger | result |
| --- | --- |
| two overlapping submissions of one link through one client | every leg got `linked_failed`, in up to 30 of 30 links |
| a creditor rotates its key while a link is in flight | the other legs got `linked_failed`, and that creditor's leg was `unknown` after the timeout |
| a creditor's key is revoked | its leg got `no_creditor_key`, but the other ids were used up, so the advised retry failed too |
| one gateway claims, without proof, that a leg's id is archived | that leg got `linked_failed`, and the other was `unknown` |
| `expire_transfer` for one leg | always `Unknown` |

## Cause

The ledger executes consecutive legs as one unit, and gives any other shape a final `linked_failed`. The client took each leg as a transfer of its own. An assembler joined them before the first bundle, and nothing after it knew of links.
So two copies became one run of 2N legs, and each step that takes transfers out of a bundle could take a single leg, which then waited in the assembler for ever.

## Fix

`LinkedTransfers` is the only way to submit the legs of one debtor, and the assembler is deleted. Admission, bundling, signing again and refusing all handle an `Item`: one transfer, or one link's legs with one deadline.
A leg leaves its item only on a certified entry under its id or key, after which the link has executed or can never settle. Two copies of a link never share a bundle.
A separate leg is refused with `SeparateLeg`, unless it only expires its id.

## Options that were dropped

| option | why not |
| --- | --- |
| keep the assembler as a second entrance | a partial link takes the legs of the next retry, and has no single deadline |
| only keep two copies from being adjacent | the transfer between them is removed when the bundle is signed again |
| let the ledger split a run after `leg_count` legs | it would protect nobody before the activation, and fixes only the retry |
| always sign the whole link again | a bundle with a used id is answered from the index, so the other legs would get no entry |

The reserved legs of several debtors stay separate items, because the ledger executes each by itself.

## Tests

`crates/gateway/tests/service/links.rs` runs the real bundler and driver. Without the separation of copies, or with one item for each leg, four of its tests fail.
`link_is_never_split_and_never_shares_a_bundle_with_its_copy` in `bundler.rs` needs no socket.
