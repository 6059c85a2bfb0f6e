//! One stream between two processes: on HTTP/2, in tonic on oncue, and in oncue's own API.
//!
//!     cargo run --release --manifest-path interop/Cargo.toml --bin streams
//!
//! Each process has four CPUs. Both transports have their defaults, so oncue encrypts and HTTP/2
//! does not.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use nix::time::ClockId;
use oncue::{Client, Host, Method, Secret, Service, Shard, StreamMethod};
use oncue_interop::flow::Message;
use oncue_interop::flow::flow_client::FlowClient;
use oncue_interop::flow::flow_server::{Flow, FlowServer};
use oncue_interop::{DESCRIPTORS, Listener, allowed_cpus, config, take_cpus};
use oncue_tonic::{Channel, Schema};
use tokio::sync::mpsc;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};

const CPUS_A_PROCESS: usize = 4;
const IDLE_STREAMS: usize = 5000;
const SIZES: [usize; 3] = [100, 16 << 10, 1 << 20];

const ECHO: Method<Message, Message> = Method::read("own", "echo");
const DOWNLOAD: StreamMethod<Message, Message> = StreamMethod::read("own", "download");
const CHAT: StreamMethod<Message, Message> = StreamMethod::read("own", "chat");

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Interface {
    Http2,
    Tonic,
    Own,
}

#[derive(Parser)]
struct Arguments {
    #[arg(default_values = ["http2", "tonic", "own"])]
    interfaces: Vec<Interface>,
    /// How long to measure each figure.
    #[arg(long, default_value_t = 1.0)]
    seconds: f64,
    /// Is the server, with this secret.
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
}

type Messages = BoxStream<'static, Result<Message, Status>>;

/// Copies of `first`, numbered from 0.
fn numbered(first: Message) -> impl Iterator<Item = Message> {
    (0..).map(move |number| Message { number, ..first.clone() })
}

/// A chat's message is sent back with no body, if it asks for that.
fn answer(message: Message) -> Option<Message> {
    message.wants_answer.then_some(Message { body: Vec::new(), ..message })
}

struct Server;

#[tonic::async_trait]
impl Flow for Server {
    type DownloadStream = Messages;
    type ChatStream = Messages;

    async fn echo(&self, request: Request<Message>) -> Result<Response<Message>, Status> {
        Ok(Response::new(request.into_inner()))
    }

    async fn download(&self, request: Request<Message>) -> Result<Response<Messages>, Status> {
        Ok(Response::new(stream::iter(numbered(request.into_inner()).map(Ok)).boxed()))
    }

    async fn chat(
        &self,
        request: Request<Streaming<Message>>,
    ) -> Result<Response<Messages>, Status> {
        Ok(Response::new(request.into_inner().try_filter_map(async |it| Ok(answer(it))).boxed()))
    }
}

fn own_service() -> Service {
    Service::new("own")
        .handle(ECHO, |_, message| Ok(message))
        .handle_stream(DOWNLOAD, async |_, mut requests, mut responses| {
            for message in numbered(requests.recv().await?.unwrap_or_default()) {
                responses.send(message).await?;
            }
            Ok(())
        })
        .handle_stream(CHAT, async |_, mut requests, mut responses| {
            while let Some(message) = requests.recv().await? {
                if let Some(answer) = answer(message) {
                    responses.send(answer).await?;
                }
            }
            Ok(())
        })
}

/// It answers each line of its standard input with its CPU time.
async fn serve(interface: Interface, secret_file: &Path) -> Result<()> {
    let (address, _host) = if let Interface::Http2 = interface {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse()?)?.with_nodelay(Some(true));
        let address = incoming.local_addr()?;
        let server = tonic::transport::Server::builder();
        tokio::spawn(server.serve_with_incoming(FlowServer::new(Server), incoming));
        (address, None)
    } else {
        let service = Schema::new(DESCRIPTORS)?.service(FlowServer::new(Server))?;
        let binding = Host::bind(config(secret_file)?)?.service(service).service(own_service());
        (binding.address(), Some(binding.start()?))
    };
    println!("listening on {address}");
    for _ in std::io::stdin().lines() {
        println!("{}", cpu_seconds()?);
    }
    Ok(())
}

fn cpu_seconds() -> Result<f64> {
    Ok(Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?).as_secs_f64())
}

#[derive(Clone)]
enum Caller {
    Http2(FlowClient<tonic::transport::Channel>),
    Tonic(FlowClient<Channel>),
    Own(Client, Shard),
}

enum Outlet {
    Queue(mpsc::Sender<Message>),
    Own(oncue::Sender<Message>),
}

impl Outlet {
    async fn send(&mut self, message: Message) -> Result<()> {
        match self {
            Self::Queue(queue) => queue.send(message).await.ok().context("the chat has ended"),
            Self::Own(sender) => Ok(sender.send(message).await?),
        }
    }
}

fn as_statuses(receiver: oncue::Receiver<Message>) -> Messages {
    receiver.map_err(|error| Status::internal(error.to_string())).boxed()
}

impl Caller {
    fn new(interface: Interface, address: SocketAddr, host: Option<&Host>) -> Result<Self> {
        let Some(client) = host.map(|it| it.client().with_timeout(Duration::from_secs(1))) else {
            let endpoint = tonic::transport::Channel::from_shared(format!("http://{address}"))?;
            return Ok(Self::Http2(FlowClient::new(endpoint.connect_lazy())));
        };
        let (shard, schema) = (client.shard(&[address])?, Schema::new(DESCRIPTORS)?);
        Ok(match interface {
            Interface::Own => Self::Own(client, shard),
            _ => Self::Tonic(FlowClient::new(Channel::new(&client, &schema, shard))),
        })
    }

    async fn echo(&mut self, message: Message) -> Result<Message> {
        Ok(match self {
            Self::Http2(client) => client.echo(message).await?.into_inner(),
            Self::Tonic(client) => client.echo(message).await?.into_inner(),
            Self::Own(client, shard) => client.call(shard, ECHO, message).await.into_result()?,
        })
    }

    async fn download(&mut self, first: Message) -> Result<Messages> {
        Ok(match self {
            Self::Http2(client) => client.download(first).await?.into_inner().boxed(),
            Self::Tonic(client) => client.download(first).await?.into_inner().boxed(),
            Self::Own(client, shard) => {
                as_statuses(client.open_with(shard, DOWNLOAD, first).await?)
            }
        })
    }

    async fn chat(&mut self) -> Result<(Outlet, Messages)> {
        let (queue, mut queued) = mpsc::channel(16);
        let requests = stream::poll_fn(move |context| queued.poll_recv(context));
        let responses = match self {
            Self::Http2(client) => client.chat(requests).await?,
            Self::Tonic(client) => client.chat(requests).await?,
            Self::Own(client, shard) => {
                let (sender, receiver) = client.open(shard, CHAT);
                return Ok((Outlet::Own(sender), as_statuses(receiver)));
            }
        };
        Ok((Outlet::Queue(queue), responses.into_inner().boxed()))
    }
}

fn message(bytes: usize) -> Message {
    Message { body: vec![7; bytes], ..Message::default() }
}

/// Gives how many messages came.
async fn download(mut caller: Caller, bytes: usize, end: Instant) -> Result<u64> {
    let (mut messages, mut count) = (caller.download(message(bytes)).await?, 0);
    while count % 16 != 0 || Instant::now() < end {
        let next = messages.try_next().await?.context("the download has ended")?;
        ensure!(next.number == count && next.body.len() == bytes, "a wrong message");
        count += 1;
    }
    Ok(count)
}

/// Gives how many messages the server has read.
async fn upload(mut caller: Caller, bytes: usize, end: Instant) -> Result<u64> {
    let (mut outlet, mut answers) = caller.chat().await?;
    for mut next in numbered(message(bytes)) {
        let is_last = next.number % 16 == 0 && Instant::now() >= end;
        next.wants_answer = is_last;
        outlet.send(next).await?;
        if is_last {
            break;
        }
    }
    Ok(answers.try_next().await?.context("the upload has ended")?.number + 1)
}

/// The median and the 99th percentile of `turn`, in microseconds.
async fn time(end: Instant, mut turn: impl AsyncFnMut() -> Result<()>) -> Result<String> {
    let mut times = Vec::new();
    while times.is_empty() || Instant::now() < end {
        let start = Instant::now();
        turn().await?;
        times.push(start.elapsed().as_micros());
    }
    times.sort_unstable();
    Ok(format!("{}/{} µs", times[times.len() / 2], times[times.len() * 99 / 100]))
}

async fn measure(mut caller: Caller, server: &mut Listener, length: Duration) -> Result<()> {
    let end = || Instant::now() + length;
    let mut cpu = || anyhow::Ok(server.ask()?.parse::<f64>()? + cpu_seconds()?);
    tokio::spawn(download(caller.clone(), SIZES[1], end())).await??;
    for (way, bytes) in ["down", "up"].into_iter().flat_map(|way| SIZES.map(|it| (way, it))) {
        let (start, cpu_before, caller) = (Instant::now(), cpu()?, caller.clone());
        let count = match way {
            "down" => tokio::spawn(download(caller, bytes, end())).await??,
            _ => tokio::spawn(upload(caller, bytes, end())).await??,
        };
        let (seconds, cores) = (start.elapsed().as_secs_f64(), cpu()? - cpu_before);
        let rate = count as f64 / seconds;
        let megabytes = rate * bytes as f64 / 1e6;
        println!(" {way} {bytes} B: {rate:.0}/s {megabytes:.0} MB/s {:.1} CPUs", cores / seconds);
    }
    let (mut outlet, mut answers) = caller.chat().await?;
    let ask = || Message { wants_answer: true, ..message(SIZES[0]) };
    let round_trip = time(end(), async || {
        outlet.send(ask()).await?;
        answers.try_next().await?.context("the chat has ended").map(drop)
    });
    print!(" round trip {}", round_trip.await?);
    let first = time(end(), async || {
        let (mut outlet, mut answers) = caller.chat().await?;
        outlet.send(ask()).await?;
        answers.try_next().await?.context("the chat has ended").map(drop)
    });
    print!(", new stream {}", first.await?);
    print!(", call {}", time(end(), async || caller.echo(ask()).await.map(drop)).await?);
    let beside = tokio::spawn(download(caller.clone(), SIZES[2], end()));
    println!(", beside 1 MiB {}", time(end(), async || caller.echo(ask()).await.map(drop)).await?);
    beside.await??;
    let mut idle = Vec::new();
    for _ in 0..IDLE_STREAMS {
        let (mut outlet, mut answers) = caller.chat().await?;
        outlet.send(ask()).await?;
        idle.push((outlet, answers.try_next().await?, answers));
    }
    tokio::time::sleep(2 * length).await;
    let cpu_before = cpu()?;
    tokio::time::sleep(length).await;
    print!(
        " {IDLE_STREAMS} idle streams: {:.2} CPUs",
        (cpu()? - cpu_before) / length.as_secs_f64()
    );
    println!(", call {}", time(end(), async || caller.echo(ask()).await.map(drop)).await?);
    Ok(())
}

fn main() -> Result<()> {
    let Arguments { interfaces, seconds, serve: secret_file } = Arguments::parse();
    if let Some(secret_file) = secret_file {
        return tokio::runtime::Runtime::new()?.block_on(serve(interfaces[0], &secret_file));
    }
    let (folder, cpus) = (tempfile::tempdir()?, allowed_cpus()?);
    let secret_file = folder.path().join("secret");
    Secret::generate().save(&secret_file)?;
    for interface in interfaces {
        let (name, mut cpus) =
            (format!("{interface:?}").to_lowercase(), cpus.iter().copied().rev());
        take_cpus(&mut cpus, CPUS_A_PROCESS)?;
        let mut command = Command::new(std::env::current_exe()?);
        let mut server = Listener::spawn(command.args([&name, "--serve"]).arg(&secret_file))?;
        take_cpus(&mut cpus, CPUS_A_PROCESS)?;
        println!("{name}");
        tokio::runtime::Runtime::new()?.block_on(async {
            let start = || anyhow::Ok(Host::bind(config(&secret_file)?)?.start()?);
            let host = (!matches!(interface, Interface::Http2)).then(start).transpose()?;
            let caller = Caller::new(interface, server.address, host.as_ref())?;
            measure(caller, &mut server, Duration::from_secs_f64(seconds)).await
        })?;
    }
    Ok(())
}
