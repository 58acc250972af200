# The largest batches did not fit two limits

**Found by** a model-made code review. It was not reproduced on real processes.

**How it would show.** A batch's message has 1 / d of its payloads, and d is 1 or 2 in small networks. A full batch that overtook its round exceeded the 4 MiB of early messages, so it was dropped although the mesh had acknowledged it,
and it lacked that validator's ACK. With d = 1 and a `max_batch_weight` above the default, it exceeded the mesh's 8 MiB, and was never sent.

**Fix.** The buffer holds one full batch beside its 4 MiB, which adds 0.3 MiB for each peer at n = 120. A validator seals no more than a mesh message holds. Peers still accept the genesis limit.

**Tests.** `keeps_the_largest_batch_and_the_messages_after_it` and `largest_batch_fits_in_a_mesh_message_under_every_genesis` build the real messages, and fail without the fix.
