//! Core shares, predicted starts and admission, without I/O or a clock.
