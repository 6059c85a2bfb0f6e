//! Fixed-size, little-endian fields, and macros that build records out of them.

use std::time::Duration;

use crate::MethodId;

/// A value whose encoding always has the same length.
pub(crate) trait Field: Sized {
    const BYTES: usize;

    /// Writes to the front of `out`, which must have room, and advances it.
    fn write(&self, out: &mut &mut [u8]);

    /// Reads from the front of `input` and advances it. `None` if it is short or not a value.
    fn read(input: &mut &[u8]) -> Option<Self>;
}

macro_rules! integers {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            const BYTES: usize = size_of::<Self>();

            fn write(&self, out: &mut &mut [u8]) {
                let place = out.split_off_mut(..Self::BYTES).expect("the packer made room");
                place.copy_from_slice(&self.to_le_bytes());
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                Some(Self::from_le_bytes(input.split_off(..Self::BYTES)?.try_into().ok()?))
            }
        }
    )*};
}

integers!(u8, u16, u32, u64, u128);

/// Declares a struct whose encoding is that of its fields, in order.
macro_rules! record {
    ($(#[$doc:meta])* struct $name:ident { $($(#[$about:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) struct $name {
            $($(#[$about])* pub(crate) $field: $type,)*
        }

        impl Field for $name {
            const BYTES: usize = 0 $(+ <$type>::BYTES)*;

            fn write(&self, out: &mut &mut [u8]) {
                $(self.$field.write(out);)*
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: Field::read(input)?,)* })
            }
        }
    };
}

/// Declares an enum that is encoded as one byte.
macro_rules! code {
    ($(#[$doc:meta])* $visibility:vis enum $name:ident {
        $($(#[$about:meta])* $variant:ident = $byte:literal,)*
    }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        $visibility enum $name {
            $($(#[$about])* $variant = $byte,)*
        }

        impl Field for $name {
            const BYTES: usize = 1;

            fn write(&self, out: &mut &mut [u8]) {
                (*self as u8).write(out);
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                match u8::read(input)? {
                    $($byte => Some(Self::$variant),)*
                    _ => None,
                }
            }
        }
    };
}

pub(crate) use {code, record};

impl Field for bool {
    const BYTES: usize = 1;

    fn write(&self, out: &mut &mut [u8]) {
        u8::from(*self).write(out);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        u8::read(input).map(|byte| byte != 0)
    }
}

/// Whole microseconds, saturating at 71 minutes.
impl Field for Duration {
    const BYTES: usize = 4;

    fn write(&self, out: &mut &mut [u8]) {
        u32::try_from(self.as_micros()).unwrap_or(u32::MAX).write(out);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        u32::read(input).map(|micros| Self::from_micros(micros.into()))
    }
}

impl Field for MethodId {
    const BYTES: usize = 8;

    fn write(&self, out: &mut &mut [u8]) {
        self.service.write(out);
        self.method.write(out);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        Some(Self { service: u32::read(input)?, method: u32::read(input)? })
    }
}
