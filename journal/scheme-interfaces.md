# Open payments in the banks' interfaces

- **Final outcomes come from one stream for each client.** A look-up for each payment costs a round of f + 2k + 1 answers while the payment is open. `wait_for_completion` follows the member's entries while anyone waits, keeps the latest completions, and looks up only older payments.
- **An open payment is its own result** (`TransferResult::Open`, 202, ACSP, exit code 4). Earlier code took whatever was not settled as a final rejection. A new variant made the compiler list each such place. ACSP was chosen over PDNG, which already means that no certificate exists.
- **An answer reports the payment's outcome, not its own.** A repeated, late or concurrent answer then needs no case of its own, and a creditor cannot mistake a recorded acceptance for money.
- **Streams omit open payments unless `open=true`.** An existing consumer that books every item would otherwise book a reservation. For it, the completion carries the first entry's payload and references.
- **A retry ignores the mode and the deadline.** They are options of a request, and a bank that resends a message with other options must get the first outcome, not a conflict.
- **The client assembles one debtor's link.** Each leg takes the ordinary path with its checks and keys. An incomplete link is never sent, so it uses no id.
- **Approvals of the operator's connectors travel in the responses,** so a connector still keeps no state.
- **The benchmark's model accepts an expiry ahead of ledger time only provisionally.** A bundle's time is not in the entries. The claim is a violation unless ledger time reaches the deadline within 64 blocks.
- **A passed deadline ends the idle rounds.** In rounds of 1 s, ledger time trails by about 2 s, and reservations ended up to 3.1 s late once the load had stopped. A validator now votes at once while its wall clock is past the earliest open deadline. The worst case is then 0.6 s, of which 0.5 s is the interval between clock readings. Any bank can already keep the rounds fast with one bundle each.
