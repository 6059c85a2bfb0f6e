//! Settings that are one of a few words.

/// A word that is not one of a setting's choices.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{given}` is not known; use one of: {}", choices.join(", "))]
pub struct UnknownChoice {
    /// The word.
    pub given: String,
    /// The words that would do.
    pub choices: &'static [&'static str],
}

/// Gives an enum of choices the spelling that flags and files use: `FromStr` and `Display`.
#[macro_export]
macro_rules! spelled {
    ($name:ident { $($variant:ident => $text:literal),* }) => {
        impl std::str::FromStr for $name {
            type Err = $crate::UnknownChoice;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                match text {
                    $($text => Ok(Self::$variant),)*
                    _ => Err($crate::UnknownChoice { given: text.into(), choices: &[$($text),*] }),
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(match self { $(Self::$variant => $text),* })
            }
        }
    };
}
