# A move is verified or recorded

Supersedes the open cases of [damage before a move](history-damage-before-move.md), [a failed start](failed-start-forgot-moved-damage.md) and [a timeout](timeout-skipped-a-verification.md).

## Problem

An object's checksums are computed from the moved bytes, so no scan finds damage that has moved. Three fixes each left a way: the verification and the upload read the file separately,
a verification that could not finish only logged a warning, and its findings stayed in memory until after the local file was gone.

## Rule

The catalog write that lists a segment also records its damage, unless the uploaded bytes have passed the verification. The record leaves the catalog once the store's report durably has it.

| question | choice | rejected |
| --- | --- | --- |
| the same bytes | one handle that hashes each page at its first read, and fails a later read that differs | the whole segment in memory: an unsegmented history has no size limit. Verifying the objects: a second download of every segment. Verifying after the upload: misses a read that is wrong once |
| where the record is | the catalog, which is atomic with the move, has two copies, and has reserved space on a full disk | the store's report: the store is closed during the moves before a start, and an upgrade from 0.1.0 took the file for damage to its own history |
| a verification that cannot finish | counts as damage, so a pass reads every height | failing the move: one unreadable object would fill the disk. A list of segments to verify later: a fourth state of a segment, in a layer that is due to be replaced |

## Cost

Three failed reads of the archive during one verification now start a pass, during which the validator is unready. A move hashes each page once more for each read of it. Neither was measured.
