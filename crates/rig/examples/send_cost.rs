//! Measures what one small datagram costs its sender on a rig, and how long a fault takes to
//! switch. As root: `cargo run --release -p oncue-rig --example send_cost`.

use std::net::UdpSocket;
use std::time::Instant;

use oncue_rig::{Link, Loss, Network, Node, Role};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const SENDS: u32 = 64;
const ROUNDS: usize = 400;

/// The median cost of a send in microseconds, while `senders` threads send at once.
fn send_cost_us(from: &Node, to: &Node, senders: usize) -> Result<f64> {
    let sender = || -> Result<f64> {
        let bind = |node: &Node| UdpSocket::bind((node.addresses().last().expect("an address"), 0));
        let (source, sink) = (from.enter(|| bind(from))??, to.enter(|| bind(to))??);
        let destination = sink.local_addr()?;
        sink.set_nonblocking(true)?;
        let mut costs = Vec::new();
        for _ in 0..ROUNDS {
            let started = Instant::now();
            for _ in 0..SENDS {
                source.send_to(&[0; 200], destination)?;
            }
            costs.push(started.elapsed() / SENDS);
            while sink.recv(&mut [0; 200]).is_ok() {}
        }
        costs.sort();
        Ok(costs[ROUNDS / 2].as_secs_f64() * 1e6)
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..senders).map(|_| scope.spawn(sender)).collect();
        let costs = threads.into_iter().map(|thread| thread.join().expect("no panic"));
        Ok(costs.sum::<Result<f64>>()? / senders as f64)
    })
}

fn show(label: &str, network: &Network) -> Result<()> {
    let [host, crowd] = network.nodes() else { unreachable!() };
    for senders in [1, 4, 12] {
        let (out, back) =
            (send_cost_us(host, crowd, senders)?, send_cost_us(crowd, host, senders)?);
        println!("{label}, {senders:2} senders: host to crowd {out:.2} µs, back {back:.2} µs");
    }
    Ok(())
}

fn main() -> Result<()> {
    let roles = [Role::Host, Role::Crowd { addresses: 2000 }];
    show("loopback", &Network::loopback(&roles)?)?;
    let network = Network::shaped(&Link::default(), &roles)?;
    show("shaped", &network)?;
    for _ in 0..3 {
        let started = Instant::now();
        network.cut_off(&[0])?;
        let cut = started.elapsed();
        network.heal()?;
        println!("cut off in {cut:.1?}, healed in {:.1?}", started.elapsed() - cut);
    }
    network.set_loss(&[0], Loss { percent: 0.1, reorder_percent: 0.1, duplicate_percent: 0.1 })?;
    show("shaped, with loss", &network)
}
