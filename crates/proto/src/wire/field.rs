//! The fields of frames, and macros that build records out of them.

use std::time::Duration;

use crate::MethodId;

/// A value that a frame can hold.
pub(crate) trait Field: Sized {
    /// Writes to the front of `out`, which must have room, and advances it.
    fn write(&self, out: &mut &mut [u8]);

    /// Reads from the front of `input` and advances it. `None` if it is short or not a value.
    fn read(input: &mut &[u8]) -> Option<Self>;
}

impl<const BYTES: usize> Field for [u8; BYTES] {
    #[inline]
    fn write(&self, out: &mut &mut [u8]) {
        out.split_off_mut(..BYTES).expect("the packer made room").copy_from_slice(self);
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Option<Self> {
        input.split_off(..BYTES)?.try_into().ok()
    }
}

macro_rules! little_endian {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            #[inline]
            fn write(&self, out: &mut &mut [u8]) {
                self.to_le_bytes().write(out);
            }

            #[inline]
            fn read(input: &mut &[u8]) -> Option<Self> {
                Field::read(input).map(Self::from_le_bytes)
            }
        }
    )*};
}

little_endian!(u8, u16, u128);

/// A varint: seven bits to a byte, the lowest first, and the top bit set in all but the last.
impl Field for u64 {
    #[inline]
    fn write(&self, out: &mut &mut [u8]) {
        let mut rest = *self;
        while rest >= 0x80 {
            (rest as u8 | 0x80).write(out);
            rest >>= 7;
        }
        (rest as u8).write(out);
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Option<Self> {
        let mut value = 0;
        for shift in (0..Self::BITS).step_by(7) {
            let byte = u8::read(input)?;
            value |= Self::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }
}

/// A varint too.
impl Field for u32 {
    #[inline]
    fn write(&self, out: &mut &mut [u8]) {
        u64::from(*self).write(out);
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Option<Self> {
        u64::read(input)?.try_into().ok()
    }
}

/// Declares a struct whose encoding is that of its fields, in order.
macro_rules! record {
    ($(#[$doc:meta])* struct $name:ident { $($(#[$about:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) struct $name {
            $($(#[$about])* pub(crate) $field: $type,)*
        }

        impl Field for $name {
            #[inline]
            fn write(&self, out: &mut &mut [u8]) {
                $(self.$field.write(out);)*
            }

            #[inline]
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
            fn write(&self, out: &mut &mut [u8]) {
                (*self as u8).write(out);
            }

            #[inline]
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
    fn write(&self, out: &mut &mut [u8]) {
        u8::from(*self).write(out);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        u8::read(input).map(|byte| byte != 0)
    }
}

/// Whole microseconds, saturating at 71 minutes.
impl Field for Duration {
    fn write(&self, out: &mut &mut [u8]) {
        u32::try_from(self.as_micros()).unwrap_or(u32::MAX).write(out);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        u32::read(input).map(|micros| Self::from_micros(micros.into()))
    }
}

/// A hash would only grow as a varint.
impl Field for MethodId {
    fn write(&self, out: &mut &mut [u8]) {
        self.service.to_le_bytes().write(out);
        self.method.to_le_bytes().write(out);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        let mut hash = || Field::read(input).map(u32::from_le_bytes);
        Some(Self { service: hash()?, method: hash()? })
    }
}
