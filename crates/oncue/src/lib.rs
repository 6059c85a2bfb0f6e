//! Calls that arrive just as a core frees up.
