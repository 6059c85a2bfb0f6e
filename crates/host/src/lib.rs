//! Pinned threads, UDP sockets and the kernel's signals for oncue.
