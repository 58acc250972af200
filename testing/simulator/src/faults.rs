//! The faults that a scenario can schedule.

use pelham_archive::testing::ArchiveFault;
use pelham_types::{MemberSet, ValidatorIndex};

use crate::Impairment;

/// A change to the simulated world.
#[derive(Clone, Debug)]
pub enum Fault {
    /// Freezes the processes.
    Pause(MemberSet),
    /// Wakes the processes.
    Resume(MemberSet),
    /// Replaces the partition: packets from the first set to the second are dropped, and in the
    /// other direction too unless the flag says that it is one-way.
    Partition(MemberSet, MemberSet, bool),
    /// Replaces the partition: each validator loses its links to and from the peers beside it.
    CutLinks(Vec<(ValidatorIndex, MemberSet)>),
    /// Changes a condition of the machines.
    Impair(MemberSet, Impairment),
    /// Releases the attacker's previous targets, and silences these at the same instant.
    Silence(MemberSet, Silencing),
    /// Stops the processes, like `kill -9`. Unsynced writes stay in the page cache.
    Kill(MemberSet),
    /// Stops the processes. Unsynced writes are dropped, torn or kept.
    LosePower(MemberSet),
    /// Cuts the power at the disk's failure after this many more operations, also during start-up.
    FailDisk(ValidatorIndex, u64),
    /// Like `FailDisk`, but counts from the validator's next attempt to move segments.
    FailNextMove(ValidatorIndex, u64),
    /// Like `FailDisk`, but counts from the start of a snapshot download or backfill. Several apply
    /// to successive starts.
    FailNextDownload(ValidatorIndex, u64),
    /// Stops the process and merges its logs into one, as release 0.1.0 kept them.
    MergeLogs(ValidatorIndex),
    /// Replaces the fault of the archive.
    SetArchiveFault(Option<ArchiveFault>),
    /// Makes every fsync fail until the process has stopped. The page cache survives.
    FailSync(ValidatorIndex),
    /// Leaves this many bytes free until the process has stopped.
    FillDisk(ValidatorIndex, u64),
    /// Cuts the power, and inverts one random byte of the files whose names have this prefix.
    Corrupt(ValidatorIndex, &'static str),
    /// Starts the processes that are not running.
    Start(MemberSet),
    /// Stops the process and empties its disk.
    Wipe(ValidatorIndex),
    /// Takes a backup of the disk.
    Snapshot(ValidatorIndex),
    /// Stops the process and restores its backup. The flag is that of `--recover`; without it, the
    /// validator must detect the old disk by itself.
    Restore(ValidatorIndex, bool),
    /// Stops the process, restores its backup and starts it, without a reboot. `--recover` is passed
    /// only if the sequence mirror cannot expose the restore.
    RestoreDirectory(ValidatorIndex),
    /// Reboots the machine and restores its backup, without `--recover`. No peer may have a later
    /// statement. The validator must still sign in no round in which the lost log did.
    RestoreUndetectably(ValidatorIndex),
    /// Restores the disk and the memory to the backup, and passes `--recover`.
    RollBackMachine(ValidatorIndex),
    /// Stops the process, and passes `--recover` on its unchanged disk.
    RequestRecovery(ValidatorIndex),
    /// Sets the clock's offset in milliseconds.
    SkewClock(ValidatorIndex, i64),
    /// Makes the operator submit a reset of ledger time.
    ResetLedgerTime,
    /// Drops the validator's packets that are in flight.
    DropPackets(ValidatorIndex),
    /// Sets the microseconds that the executors spend on each block.
    SlowExecutor(MemberSet, u64),
    /// Sets whether checkpoints and index merges are withheld.
    SuspendJobs(MemberSet, bool),
}

/// How the attacker silences a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Silencing {
    /// Freezes its process.
    Pause,
    /// Drops its packets in both directions.
    CutOff,
    /// Drops, at its own end, its packets from the `inbound` peers and to the `outbound` peers.
    CutPeers {
        /// The peers that it does not hear.
        inbound: MemberSet,
        /// The peers that do not hear it.
        outbound: MemberSet,
    },
}
