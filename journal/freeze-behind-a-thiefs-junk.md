# Why a thief's junk can delay a freeze

A freeze is signed by the client key, which the thief has too. The credit bounds what one key can submit without effect, and [its reserve](bug-rate-limit-delays-freeze.md) is open to the thief. This is an argument. No option below was built.

A gateway can prefer a freeze only by its content, and admits it before it knows its outcome. The thief can send freezes that have that content and no effect: under an id that is in use, or that the thief closes through another gateway.

| option | why not |
| --- | --- |
| a reserve for freezes alone | those freezes use it up |
| no limit for freezes | they are then unbounded junk, against I10 and I13 |
| look up the id before admission | the thief's close can still be ordered first. The gateway cannot know that order |
| a queue for each connection or address | the thief opens more |
| a reserve for a freeze that administrators have approved | it works, but is a new procedure, and takes as many people as the revocation |

So any bounded allowance of the key can be used up by its thief, and only another key can have one of its own. The operators have that: their suspension of the member, or revocation of its key, is charged to their account.
Limits that were set before the theft bind the thief meanwhile.
