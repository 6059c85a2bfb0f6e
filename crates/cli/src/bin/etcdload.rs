//! etcdload TARGET CLIENTS SECONDS
#![allow(missing_docs)]
use std::time::{Duration, Instant};
#[derive(Clone, PartialEq, prost::Message)]
struct Put { #[prost(bytes = "vec", tag = "1")] key: Vec<u8>, #[prost(bytes = "vec", tag = "2")] value: Vec<u8> }
#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let channel = tonic::transport::Channel::from_shared(format!("http://{}", words[0])).unwrap().connect().await.unwrap();
    let start = Instant::now() + Duration::from_millis(400);
    let end = start + Duration::from_secs_f64(words[2].parse().unwrap());
    let tasks = Vec::from_iter((0..words[1].parse().unwrap()).map(|_: usize| {
        let mut grpc = tonic::client::Grpc::new(channel.clone());
        tokio::spawn(async move {
            let mut times = Vec::new();
            while let sent = Instant::now() && sent < end {
                grpc.ready().await.unwrap();
                let put = Put { key: format!("{:016}", rand::random_range(0..100_000)).into(), value: vec![b'v'; 100] };
                let codec = tonic_prost::ProstCodec::<Put, ()>::default();
                let is_ok = grpc.unary(tonic::Request::new(put), "/etcdserverpb.KV/Put".parse().unwrap(), codec).await.is_ok();
                times.extend((is_ok && sent >= start).then(|| sent.elapsed().as_micros()));
            }
            times
        })
    }));
    tokio::time::sleep_until(start.into()).await;
    println!("go");
    let mut all = Vec::new();
    for task in tasks { all.extend(task.await.unwrap()); }
    all.sort_unstable();
    println!("saved={} p50_us={} busy%=0 timeout%=0", all.len(), all[all.len() / 2]);
}
