//! The recent ids of the messages that a peer has delivered.

const WORD_COUNT: u64 = 32;
const WORD_BITS: u64 = u64::BITS as u64;

/// A set that forgets the ids that are about 2,000 below its highest one.
#[derive(Default)]
pub(crate) struct IdWindow {
    /// The number of the word of the highest id. Word `i` is at `i % WORD_COUNT`.
    last_word: u64,
    words: [u64; WORD_COUNT as usize],
}

impl IdWindow {
    fn find_index(&self, id: u64) -> Option<usize> {
        let distance = self.last_word.checked_sub(id / WORD_BITS)?;
        (distance < WORD_COUNT).then_some((id / WORD_BITS % WORD_COUNT) as usize)
    }

    pub fn contains(&self, id: u64) -> bool {
        self.find_index(id).is_some_and(|index| self.words[index] >> (id % WORD_BITS) & 1 == 1)
    }

    pub fn insert(&mut self, id: u64) {
        for word in (self.last_word + 1..=id / WORD_BITS).take(WORD_COUNT as usize) {
            self.words[(word % WORD_COUNT) as usize] = 0;
        }
        self.last_word = self.last_word.max(id / WORD_BITS);
        if let Some(index) = self.find_index(id) {
            self.words[index] |= 1 << (id % WORD_BITS);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn contains_every_recent_id_and_no_other_than_those_inserted() {
        let (mut window, mut inserted, mut highest_id) =
            (IdWindow::default(), BTreeSet::new(), 3000);
        window.insert(highest_id);
        inserted.insert(highest_id);
        for step in 0..400 {
            let jump = if step % 50 == 49 { 1 << (step / 50 + 8) } else { 40 };
            let id = rand::random_range(highest_id - 3000..highest_id + jump);
            window.insert(id);
            inserted.insert(id);
            highest_id = highest_id.max(id);
            for id in highest_id - 3000..highest_id + 100 {
                let is_forgettable = id + (WORD_COUNT - 1) * WORD_BITS < highest_id;
                let (actual, expected) = (window.contains(id), inserted.contains(&id));
                assert!(
                    actual == expected || (expected && is_forgettable),
                    "id {id} of {highest_id}"
                );
            }
        }
    }
}
