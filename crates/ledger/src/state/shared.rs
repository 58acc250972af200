//! A copy-on-write value.

use std::{io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};

/// Like `std::sync::Arc`, whose `make_mut` takes an atomic write even for a unique value. That waits
/// for every earlier store, and a block's entries are stored to memory that is in no cache.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Shared<T>(triomphe::Arc<T>);

impl<T: Clone> Shared<T> {
    pub fn new(value: T) -> Self {
        Self(value.into())
    }

    /// Copies the value first, unless no clone shares it.
    #[inline]
    pub fn make_mut(&mut self) -> &mut T {
        triomphe::Arc::make_mut(&mut self.0)
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: BorshSerialize> BorshSerialize for Shared<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        T::serialize(self, writer)
    }
}

impl<T: Clone + BorshDeserialize> BorshDeserialize for Shared<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}
