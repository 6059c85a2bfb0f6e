//! A server and a client. Run it with `cargo run --example hello`.

use oncue::{Config, Host, Method, Service};

const GREET: Method<String, String> = Method::read("hello", "greet");

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let any_port = Config::new("127.0.0.1:0".parse()?);

    let hello = Service::new("hello").handle(GREET, |_, name| Ok(format!("Hello, {name}!")));
    let server = Host::bind(any_port.clone())?.service(hello).start()?;

    let caller = Host::bind(any_port)?.start()?;
    let client = caller.client();
    let shard = client.shard(&[server.address()])?;
    println!("{}", client.call(&shard, GREET, "world".into()).await.into_result()?);
    Ok(())
}
