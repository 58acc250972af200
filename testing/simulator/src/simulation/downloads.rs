//! Drives the snapshot download and the backfill of a validator with an empty disk.

use pelham_snapshot::OutgoingRequest;
use pelham_types::{ValidatorIndex, peer_protocol::PeerResponse};

use super::Simulation;
use crate::{Violation, machine::DiskFailure};

impl Simulation {
    pub(super) fn handle_download_response(
        &mut self,
        index: ValidatorIndex,
        id: u64,
        response: PeerResponse,
    ) -> Result<(), Violation> {
        if let Some(download) = &mut self.machines[usize::from(index)].download {
            download.handle_response(self.now_us, id, response);
        }
        self.poll_download(index)
    }

    pub(super) fn poll_download(&mut self, index: ValidatorIndex) -> Result<(), Violation> {
        let machine = &mut self.machines[usize::from(index)];
        let is_active = machine.is_active();
        let Some(download) = machine.download.as_mut().filter(|_| is_active) else {
            return Ok(());
        };
        if download.get_status().total_count.is_some()
            && let Some(operation_count) =
                machine.download_operation_limits.pop_if(|_| machine.disk_failure.is_none())
        {
            machine.disk_failure = Some(DiskFailure::PowerLoss);
            machine.file_system.fail_after_operations(Some(operation_count));
        }
        let mut result = Ok(true);
        while let Ok(true) = result {
            result = download.write_data();
        }
        let (requests, status) = (download.poll_requests(self.now_us), download.get_status());
        let counts =
            if machine.process.is_some() { &mut self.backfills } else { &mut self.snapshots };
        if let Err(error) = result {
            counts.interrupted_count += 1;
            return self.handle_error(index, error);
        }
        counts.finished_count += usize::from(status.is_finished);
        counts.has_detected_false_data |= !status.faulty_peers.is_empty();
        let mut accused = status
            .faulty_peers
            .intersect(&self.honest)
            .subtract(&machine.download_byzantine)
            .iter();
        if let Some(peer) = accused.find(|peer| !self.get_machine(*peer).has_corrupt_file) {
            return Err(Violation::FalseAccusation(index, peer));
        }
        for OutgoingRequest { id, peer, request } in requests {
            self.send_request(index, peer, id, request);
        }
        if status.is_finished {
            self.get_machine(index).download = None;
            self.open_process(index, false)?;
        }
        Ok(())
    }
}
