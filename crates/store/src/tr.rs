//! Throw-away trace.
#![allow(missing_docs)]
use std::io::Write;
use std::sync::{LazyLock, mpsc};
static Q: LazyLock<Option<mpsc::Sender<String>>> = LazyLock::new(|| {
    let dir = std::env::var("ONCUE_TR").ok()?;
    let (tx, rx) = mpsc::channel::<String>();
    std::thread::spawn(move || {
        let mut f = std::io::BufWriter::new(std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap());
        loop {
            std::thread::sleep(std::time::Duration::from_millis(30));
            for l in rx.try_iter() { writeln!(f, "{l}").unwrap(); }
            f.flush().unwrap();
        }
    });
    Some(tx)
});
pub fn ev(t: crate::Time, a: std::fmt::Arguments) { if let Some(q) = &*Q { let _ = q.send(format!("{} {a}", t.as_micros() as u64)); } }
#[macro_export]
macro_rules! tr { ($t:expr, $($a:tt)*) => { $crate::tr::ev($t, format_args!($($a)*)) } }
pub struct D(pub &'static str, pub crate::Time, pub fn() -> crate::Time);
impl Drop for D { fn drop(&mut self) { let n = (self.2)(); let t = n.saturating_sub(self.1).as_micros(); if t > 4000 { ev(n, format_args!("D {} {t}", self.0)) } } }
#[macro_export]
macro_rules! k { ($n:expr, $d:expr) => {{ static V: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| std::env::var(concat!("K_", $n)).map_or($d, |v| v.parse().unwrap())); *V }} }
