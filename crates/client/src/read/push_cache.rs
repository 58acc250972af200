//! The payloads that arrive ahead of their certificates. It does no I/O.
//!
//! Any validator can push payloads that never settle, so each has a *credit* of bytes. A push
//! spends it, and a certified entry that claims the payload repays it twice. A gateway's credit
//! therefore grows with its useful load, and the others get only a slow refill. An announcer pays
//! when a payload is requested, so no response is dropped for lack of credit.

use std::collections::{HashMap, hash_map::Entry};

use bytes::Bytes;
use pelham_flow::config::MAX_COPY_BYTES;
use pelham_types::{Digest, Instruction, MemberSet, TransferId, ValidatorIndex};

use super::announcers::PeriodRecord;

/// A second of 400,000 payloads of 2 KiB. A validator's initial credit is an equal share of it.
const MAX_CACHE_BYTES: i64 = 1 << 30;
/// The number of sweeps that refill an exhausted credit to its initial value.
const REFILL_SWEEP_COUNT: i64 = 32;
/// The highest credit, as a multiple of the initial one.
const MAX_CREDIT_FACTOR: i64 = 8;
/// The most memory of a cached payload beyond its `payload_length`: its slot and its envelope.
const ENTRY_OVERHEAD_BYTES: i64 = 256 + Instruction::MAX_ENVELOPE_OVERHEAD_BYTES as i64;
const SWEEP_INTERVAL_US: u64 = 1_000_000;
const PAYLOAD_LIFETIME_US: u64 = 8_000_000;
/// A claimed payload is remembered for up to this long, so that a late announcement is ignored.
const CLAIM_LIFETIME_US: u64 = 2 * SWEEP_INTERVAL_US;

/// A push that closes its connection.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum PushError {
    #[error("the validator pushed a payload that does not match its instruction")]
    Mismatch,
    #[error("the validator pushed too many payloads that no stream has claimed")]
    CreditExhausted,
}

/// An instruction and its index in an announcement.
pub(super) type AnnouncedPayload = (u16, Instruction);

/// Payloads that match their instructions.
pub(super) struct VerifiedPush(Vec<(Instruction, Bytes)>, PayloadOrigin);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PayloadOrigin {
    /// It was pushed without a request.
    Gateway,
    Announcer,
}

/// The fields of an instruction that determine its stored payload, and its id. Hashing and comparing
/// all fields would be one of a large creditor's main costs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PayloadKey {
    id: TransferId,
    payload_hash: Digest,
    payload_length: u32,
}

/// A payload that has been requested, has arrived or has been claimed.
#[derive(Default)]
struct Slot {
    /// `None` once it has been claimed.
    payload: Option<Bytes>,
    /// The validator whose credit the claim repays.
    payer: Option<ValidatorIndex>,
    /// The time at which the request for the payload is overdue, or `None` once it has arrived.
    due_at_us: Option<u64>,
    /// The announcers that have not announced it, or `None` if its gateway has pushed it.
    silent_announcers: Option<MemberSet>,
    expires_at_us: u64,
}

#[derive(Default)]
pub(super) struct PushCache {
    initial_credit_bytes: i64,
    slots: HashMap<PayloadKey, Slot>,
    /// By validator index.
    credits: Vec<i64>,
    size_bytes: i64,
    swept_at_us: u64,
    pub claimed_count: u64,
    /// Empty while no announcements are needed.
    pub announcers: MemberSet,
    pub period: PeriodRecord,
    /// The time for which a current stream waits for a push after the certificate.
    pub push_timeout_us: u64,
}

impl From<&Instruction> for PayloadKey {
    fn from(&Instruction { id, payload_hash, payload_length, .. }: &Instruction) -> Self {
        Self { id, payload_hash, payload_length }
    }
}

impl VerifiedPush {
    pub fn new(
        payloads: Vec<(Instruction, Bytes)>,
        origin: PayloadOrigin,
    ) -> Result<Self, PushError> {
        let pairs = Vec::from_iter(payloads.iter().map(|(instruction, x)| (instruction, &x[..])));
        let is_valid = !Instruction::check_payloads(&pairs).contains(&false);
        is_valid.then_some(Self(payloads, origin)).ok_or(PushError::Mismatch)
    }
}

impl PushCache {
    pub fn new(validator_count: usize) -> Self {
        let initial_credit_bytes = MAX_CACHE_BYTES / validator_count as i64;
        let credits = vec![initial_credit_bytes; validator_count];
        Self { initial_credit_bytes, credits, ..Self::default() }
    }

    /// Stores the payloads of `push`, until one was not requested and exceeds `validator`'s credit.
    pub fn insert_push(
        &mut self,
        now_us: u64,
        validator: ValidatorIndex,
        push: VerifiedPush,
    ) -> Result<(), PushError> {
        self.sweep_cache(now_us);
        let credit = &mut self.credits[usize::from(validator)];
        for (instruction, payload) in push.0 {
            let (cost_bytes, slot) =
                (get_cost_bytes(&instruction), self.slots.entry((&instruction).into()));
            let is_paid = matches!(&slot, Entry::Occupied(slot) if slot.get().due_at_us.is_some());
            if !is_paid {
                if *credit < cost_bytes {
                    return Err(PushError::CreditExhausted);
                }
                *credit -= cost_bytes;
            }
            if self.size_bytes + cost_bytes <= MAX_CACHE_BYTES {
                let slot = slot.or_default();
                (slot.due_at_us, slot.expires_at_us) = (None, now_us + PAYLOAD_LIFETIME_US);
                slot.payer.get_or_insert(validator);
                // A push that an announcement has overtaken is no miss, or a saturated link would
                // keep the announcements on, and their copies would keep it saturated.
                slot.silent_announcers.take_if(|_| push.1 == PayloadOrigin::Gateway);
                if slot.payload.replace(payload).is_none() {
                    self.size_bytes += cost_bytes;
                }
            }
        }
        Ok(())
    }

    /// Returns whether `validator` has enough credit for a new subscription.
    pub fn has_credit(&mut self, now_us: u64, validator: ValidatorIndex) -> bool {
        self.sweep_cache(now_us);
        self.credits[usize::from(validator)] >= self.initial_credit_bytes / 8
    }

    /// Removes from `announced` and returns the payloads to request from their announcer `validator`.
    /// Only large ones whose request to another validator is not yet overdue remain.
    pub fn mark_requested(
        &mut self,
        now_us: u64,
        due_at_us: u64,
        validator: ValidatorIndex,
        announced: &mut Vec<AnnouncedPayload>,
    ) -> Vec<AnnouncedPayload> {
        self.sweep_cache(now_us);
        let credit = &mut self.credits[usize::from(validator)];
        let (mut requested, mut pending_bytes) = (Vec::new(), 0);
        for item @ (_, instruction) in std::mem::take(announced) {
            let slot = match self.slots.entry((&instruction).into()) {
                Entry::Occupied(slot) => slot.into_mut(),
                Entry::Vacant(_) if *credit < get_cost_bytes(&instruction) => continue,
                Entry::Vacant(slot) => {
                    *credit -= get_cost_bytes(&instruction);
                    slot.insert(Slot {
                        payload: None,
                        payer: Some(validator),
                        due_at_us: Some(now_us),
                        silent_announcers: Some(self.announcers),
                        expires_at_us: now_us + PAYLOAD_LIFETIME_US,
                    })
                }
            };
            slot.silent_announcers.iter_mut().for_each(|set| set.remove(validator));
            match &mut slot.due_at_us {
                Some(time_us) if *time_us <= now_us => {
                    *time_us = due_at_us;
                    requested.push(item);
                }
                Some(_) => {
                    pending_bytes += instruction.payload_length as usize;
                    announced.push(item);
                }
                None => {}
            }
        }
        if pending_bytes <= MAX_COPY_BYTES {
            requested.append(announced);
        }
        requested
    }

    /// Removes the requested `payloads` that have arrived from another validator.
    pub fn retain_awaited(&self, payloads: &mut Vec<(Instruction, Bytes)>) {
        payloads.retain(|(x, _)| {
            self.slots.get(&x.into()).is_some_and(|slot| slot.due_at_us.is_some())
        });
    }

    /// Returns until when the payload of `instruction` is worth waiting for, or `None` if it has
    /// been neither pushed nor announced.
    pub fn get_due_time_us(&self, instruction: &Instruction) -> Option<u64> {
        self.slots.get(&instruction.into()).map(|slot| slot.due_at_us.unwrap_or(0))
    }

    /// Removes and returns the payload of the certified `instruction`.
    pub fn claim_payload(&mut self, instruction: &Instruction) -> Option<Bytes> {
        let slot = self.slots.get_mut(&instruction.into())?;
        let (payload, validator) = (slot.payload.take()?, slot.payer.take()?);
        if let Some(silent_announcers) = slot.silent_announcers.take() {
            self.period.record_miss(silent_announcers);
        }
        slot.expires_at_us = self.swept_at_us + CLAIM_LIFETIME_US;
        let (credit, max_bytes) = (
            &mut self.credits[usize::from(validator)],
            MAX_CREDIT_FACTOR * self.initial_credit_bytes,
        );
        *credit = max_bytes.min(*credit + 2 * get_cost_bytes(instruction));
        self.size_bytes -= get_cost_bytes(instruction);
        self.claimed_count += 1;
        self.period.claimed_count += 1;
        Some(payload)
    }

    /// Refunds a pending request for the payload of the certified `instruction`, which another read
    /// has obtained. [`Self::retain_awaited`] then drops the response.
    pub fn cancel_request(&mut self, instruction: &Instruction) {
        if let Some(slot) = self.slots.get_mut(&instruction.into())
            && slot.due_at_us.take().is_some()
            && let Some(validator) = slot.payer.take()
        {
            self.credits[usize::from(validator)] += get_cost_bytes(instruction);
        }
    }

    pub fn clear_payloads(&mut self) {
        *self = Self { claimed_count: self.claimed_count, ..Self::new(self.credits.len()) };
    }

    /// Drops the expired payloads and refills the credits.
    fn sweep_cache(&mut self, now_us: u64) {
        let sweep_count = (now_us.saturating_sub(self.swept_at_us) / SWEEP_INTERVAL_US) as i64;
        if sweep_count == 0 {
            return;
        }
        self.swept_at_us = now_us;
        for (key, slot) in self.slots.extract_if(|_, slot| slot.expires_at_us <= now_us) {
            self.size_bytes -= slot.payload.map_or(0, |_| get_cost_bytes(key));
        }
        let refill_bytes = sweep_count * (self.initial_credit_bytes / REFILL_SWEEP_COUNT);
        for credit in &mut self.credits {
            // Unused credit decays, so that it follows the validator's recent useful load.
            *credit = self.initial_credit_bytes.min(*credit + refill_bytes).max(*credit / 4 * 3);
        }
    }
}

fn get_cost_bytes(key: impl Into<PayloadKey>) -> i64 {
    i64::from(key.into().payload_length) + ENTRY_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use pelham_types::{AccountId, CurrencyCode};

    use super::*;

    /// Gives each validator 4 MiB.
    const VALIDATOR_COUNT: usize = 256;
    const BASE_CREDIT_BYTES: i64 = MAX_CACHE_BYTES / VALIDATOR_COUNT as i64;
    const PAYLOAD: &[u8] = &[7; 32 << 10];

    fn build_instruction(id: u32) -> Instruction {
        Instruction::new(
            TransferId::from_u128(id.into()),
            AccountId(1),
            CurrencyCode(*b"EUR"),
            1,
            PAYLOAD,
        )
    }

    fn build_push(id: u32) -> VerifiedPush {
        VerifiedPush(vec![(build_instruction(id), PAYLOAD.into())], PayloadOrigin::Gateway)
    }

    fn build_response(id: u32) -> VerifiedPush {
        VerifiedPush(build_push(id).0, PayloadOrigin::Announcer)
    }

    /// Returns the indexes that are requested. They are overdue after 200 µs.
    fn announce_payloads(
        cache: &mut PushCache,
        now_us: u64,
        validator: ValidatorIndex,
        instructions: &[Instruction],
    ) -> Vec<u16> {
        let mut announced = (0..).zip(instructions.iter().copied()).collect();
        let requested = cache.mark_requested(now_us, now_us + 200, validator, &mut announced);
        requested.into_iter().map(|(index, _)| index).collect()
    }

    #[test]
    fn large_payloads_are_requested_from_one_more_announcer_when_overdue() {
        let (mut cache, instructions) =
            (PushCache::new(VALIDATOR_COUNT), [0, 1, 2].map(build_instruction));
        let steps = [(0, 1), (199, 2), (200, 2), (200, 3), (400, 3)];
        let counts = steps.map(|(now_us, index)| {
            announce_payloads(&mut cache, now_us, ValidatorIndex(index), &instructions).len()
        });
        assert_eq!(counts, [3, 0, 3, 0, 3]);
    }

    #[test]
    fn payload_that_does_not_match_its_instruction_is_refused() {
        let verify = |payload: &'static [u8]| {
            VerifiedPush::new(vec![(build_instruction(0), payload.into())], PayloadOrigin::Gateway)
                .err()
        };
        assert_eq!([verify(PAYLOAD), verify(&[8; 32 << 10])], [None, Some(PushError::Mismatch)]);
    }

    #[test]
    fn announced_payloads_are_requested_until_they_arrive_but_large_ones_only_once() {
        let (mut cache, instructions) =
            (PushCache::new(VALIDATOR_COUNT), [0, 1, 2].map(build_instruction));
        [0, 1]
            .into_iter()
            .for_each(|id| cache.insert_push(0, ValidatorIndex(0), build_push(id)).unwrap());
        cache.claim_payload(&instructions[0]).unwrap();
        let large = [u32::MAX - 1, u32::MAX].map(build_instruction);
        for (validator, expected) in [(ValidatorIndex(1), &[0, 1][..]), (ValidatorIndex(2), &[])] {
            assert_eq!(announce_payloads(&mut cache, 0, validator, &instructions), [2]);
            assert_eq!(announce_payloads(&mut cache, 0, validator, &large), expected);
        }
        let mut payloads = Vec::from_iter((0..3).flat_map(|id| build_push(id).0));
        cache.retain_awaited(&mut payloads);
        assert_eq!(payloads, build_push(2).0);
        let junk = Vec::from_iter((3..60_000).map(build_instruction));
        let max_count = (BASE_CREDIT_BYTES / get_cost_bytes(&junk[0])) as usize;
        assert_eq!(announce_payloads(&mut cache, 200, ValidatorIndex(3), &junk).len(), max_count);
    }

    /// New announcers of a large creditor announce 9.8 MB before the first certificate.
    #[test]
    fn announcers_share_a_load_above_one_credit_and_no_requested_payload_is_dropped() {
        let (mut cache, instructions) =
            (PushCache::new(VALIDATOR_COUNT), Vec::from_iter((0..300).map(build_instruction)));
        for validator in [1, 2, 3].map(ValidatorIndex) {
            for index in announce_payloads(&mut cache, 0, validator, &instructions) {
                cache.insert_push(0, validator, build_response(index.into())).unwrap();
            }
        }
        assert!(instructions.iter().all(|instruction| cache.claim_payload(instruction).is_some()));
    }

    #[test]
    fn only_an_announcer_that_omits_most_missed_payloads_fails() {
        let (mut cache, instructions) =
            (PushCache::new(VALIDATOR_COUNT), Vec::from_iter((0..9).map(build_instruction)));
        cache.announcers = [1, 2, 3].map(ValidatorIndex).into_iter().collect();
        for id in 0..5 {
            cache.insert_push(0, ValidatorIndex(0), build_push(id)).unwrap();
        }
        for (index, range) in [(1, 0..9), (2, 7..9), (3, 0..6)] {
            announce_payloads(&mut cache, 0, ValidatorIndex(index), &instructions[range]);
        }
        cache.announcers.insert(ValidatorIndex(4));
        for id in 5..9 {
            cache.insert_push(0, ValidatorIndex(1), build_response(id)).unwrap();
        }
        assert!(instructions.iter().all(|instruction| cache.claim_payload(instruction).is_some()));
        let failed = cache.announcers.iter().filter(|&x| cache.period.has_failed(x));
        assert_eq!(Vec::from_iter(failed), [ValidatorIndex(3)]);
    }

    #[test]
    fn push_between_the_announcement_and_the_certificate_is_no_miss() {
        let (mut cache, instructions) =
            (PushCache::new(VALIDATOR_COUNT), [0, 1, 2].map(build_instruction));
        announce_payloads(&mut cache, 0, ValidatorIndex(1), &instructions);
        for (index, push) in
            [(0, build_push(0)), (1, build_response(1)), (0, build_push(1)), (1, build_response(2))]
        {
            cache.insert_push(0, ValidatorIndex(index), push).unwrap();
        }
        let miss_counts = instructions.map(|instruction| {
            cache.claim_payload(&instruction).unwrap();
            cache.period.miss_count
        });
        assert_eq!(miss_counts, [0, 0, 1]);
    }

    #[test]
    fn payload_is_not_claimed_for_an_instruction_with_another_hash_or_length() {
        let (mut cache, instruction) = (PushCache::new(VALIDATOR_COUNT), build_instruction(0));
        cache.insert_push(0, ValidatorIndex(0), build_push(0)).unwrap();
        let other_hash = Instruction { payload_hash: Digest::ZERO, ..instruction };
        let other_length = Instruction { payload_length: 1, ..instruction };
        let payloads = [other_hash, other_length, instruction].map(|x| cache.claim_payload(&x));
        assert_eq!(payloads, [None, None, Some(PAYLOAD.into())]);
    }

    #[test]
    fn announcer_loses_no_credit_when_another_read_obtains_the_payloads() {
        let mut cache = PushCache::new(VALIDATOR_COUNT);
        for id in 0..300 {
            assert_eq!(
                announce_payloads(&mut cache, 0, ValidatorIndex(1), &[build_instruction(id)]),
                [0]
            );
            cache.cancel_request(&build_instruction(id));
            let mut payloads = build_push(id).0;
            cache.retain_awaited(&mut payloads);
            assert!(payloads.is_empty());
        }
    }

    /// Validators 0 and 1 each push 3.3 MB/s. Only the payloads of 0 settle, a second later.
    #[test]
    fn unclaimed_pushes_are_bounded_and_do_not_displace_useful_ones() {
        let (mut cache, mut disconnection_count) = (PushCache::new(VALIDATOR_COUNT), 0);
        for step in 0..3000u32 {
            let now_us = u64::from(step) * 10_000;
            cache.insert_push(now_us, ValidatorIndex(0), build_push(step)).unwrap();
            disconnection_count +=
                u32::from(cache.insert_push(now_us, ValidatorIndex(1), build_push(!step)).is_err());
            if let Some(id) = step.checked_sub(100) {
                assert!(cache.claim_payload(&build_instruction(id)).is_some(), "payload {id}");
            }
            assert!(cache.size_bytes < 3 * BASE_CREDIT_BYTES);
        }
        assert!(disconnection_count > 0);
    }

    /// The gateway pushes 3.3 MB/s, and nothing settles in the first 20 s.
    #[test]
    fn gateway_regains_its_credit_after_a_stall() {
        let (mut cache, mut subscribed_from, mut last_miss) =
            (PushCache::new(VALIDATOR_COUNT), 0, 0);
        for step in 0..6000 {
            let now_us = u64::from(step) * 10_000;
            if step >= subscribed_from
                && cache.insert_push(now_us, ValidatorIndex(0), build_push(step)).is_err()
            {
                subscribed_from = step + 300;
            }
            if step >= 2000 && cache.claim_payload(&build_instruction(step - 30)).is_none() {
                last_miss = step;
            }
        }
        assert!(last_miss < 3000, "a payload was missing at step {last_miss}");
    }

    /// The gateway pushes 33 MB/s from the start, and each payload settles half a second later.
    #[test]
    fn gateway_that_exceeds_its_initial_credit_earns_enough_within_seconds() {
        let (mut cache, mut is_subscribed, mut last_miss) =
            (PushCache::new(VALIDATOR_COUNT), true, 0);
        for step in 0..8000 {
            is_subscribed = (is_subscribed
                || cache.has_credit(u64::from(step) * 1000, ValidatorIndex(0)))
                && cache
                    .insert_push(u64::from(step) * 1000, ValidatorIndex(0), build_push(step))
                    .is_ok();
            if step >= 500 && cache.claim_payload(&build_instruction(step - 500)).is_none() {
                last_miss = step;
            }
        }
        assert!(last_miss < 3000, "a payload was missing at step {last_miss}");
    }

    /// See `journal/bug-understated-pushes.md`.
    #[test]
    fn pushes_with_an_understated_payload_length_stay_within_the_credit() {
        for stored_length in [Instruction::MAX_ENVELOPE_OVERHEAD_BYTES, 256, PAYLOAD.len()] {
            let (mut cache, payload) = (PushCache::new(VALIDATOR_COUNT), &PAYLOAD[..stored_length]);
            let payload_hash = pelham_crypto::envelope::hash_envelopes(&[payload])[0];
            let template = Instruction { payload_hash, payload_length: 0, ..build_instruction(0) };
            for id in (0..20_000).map(TransferId::from_u128) {
                let payloads = vec![(Instruction { id, ..template }, payload.into())];
                let push = VerifiedPush::new(payloads, PayloadOrigin::Gateway);
                if push.and_then(|push| cache.insert_push(0, ValidatorIndex(0), push)).is_err() {
                    break;
                }
            }
            let size_bytes = cache.slots.len() * (size_of::<(PayloadKey, Slot)>() + stored_length);
            assert!(size_bytes as i64 <= BASE_CREDIT_BYTES, "{stored_length}: {size_bytes} bytes");
        }
    }
}
