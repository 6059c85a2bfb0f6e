//! How a method is named on the wire.

/// A service's name and a method's, each hashed, so that no directory is needed to make a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MethodId {
    /// The hash of the service's name.
    pub service: u32,
    /// The hash of the method's name.
    pub method: u32,
}

impl MethodId {
    /// Every host answers this itself, with a line for each service that it runs.
    pub const SERVICES: Self = Self::new("oncue", "services");

    /// The identifier of `method` in `service`.
    pub const fn new(service: &str, method: &str) -> Self {
        Self { service: fnv1a(service), method: fnv1a(method) }
    }

    /// That of the method whose name is this one's, followed by `suffix`.
    pub const fn with_suffix(self, suffix: &str) -> Self {
        Self { method: fnv1a_after(self.method, suffix), ..self }
    }
}

/// Written out because it must be `const` and may never change.
const fn fnv1a(name: &str) -> u32 {
    fnv1a_after(0x811c_9dc5, name)
}

const fn fnv1a_after(mut hash: u32, name: &str) -> u32 {
    let mut rest = name.as_bytes();
    while let [byte, tail @ ..] = rest {
        hash = (hash ^ *byte as u32).wrapping_mul(0x0100_0193);
        rest = tail;
    }
    hash
}

#[cfg(test)]
mod tests {
    #[test]
    fn matches_the_published_vectors() {
        assert_eq!(super::fnv1a("a"), 0xe40c_292c);
        assert_eq!(super::fnv1a("foobar"), 0xbf9c_f968);
    }
}
