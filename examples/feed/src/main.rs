//! One shard of the feed's posts: the same tonic service, on oncue or on HTTP/2.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use oncue::{Config, Host, Secret};
use oncue_names::{Names, Shards};
use oncue_tonic::Schema;
use tonic::{Request, Response, Status};

use self::feed::posts_server::{Posts, PostsServer};
use self::feed::{Author, PostList};

#[allow(unreachable_pub, dead_code)]
mod feed {
    tonic::include_proto!("feed");
}

const SHARDS: usize = 4;

#[derive(Parser)]
struct Arguments {
    address: SocketAddr,
    shard: usize,
    /// A folder with `secret` and `names.toml`. Without it, this serves HTTP/2.
    #[arg(long)]
    oncue: Option<PathBuf>,
    /// How long a call may wait for a core.
    #[arg(long, default_value_t = 1)]
    core_wait_max_ms: u64,
}

struct Shard(usize);

#[tonic::async_trait]
impl Posts for Shard {
    async fn recent(&self, request: Request<Author>) -> Result<Response<PostList>, Status> {
        let user = request.get_ref().user;
        if user as usize % SHARDS != self.0 {
            return Err(Status::out_of_range("that author is in another shard"));
        }
        Ok(Response::new(PostList { posts: (0..7).map(|it| user * 10 + it).collect() }))
    }
}

#[tokio::main(worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let Arguments { address, shard, oncue, core_wait_max_ms } = Arguments::parse();
    let posts = PostsServer::new(Shard(shard));
    let Some(folder) = oncue else {
        return Ok(tonic::transport::Server::builder().serve(address, posts).await?);
    };
    let schema = Schema::new(tonic::include_file_descriptor_set!("feed"))?;
    let config = Config {
        secret: Secret::follow(folder.join("secret"))?,
        core_wait_max: Duration::from_millis(core_wait_max_ms),
        ..Config::new(address)
    };
    let host = Host::bind(config)?.service(schema.service(posts)?).start()?;
    let names = Names::open(folder.join("names.toml"))?;
    let _announced = names.announce("feed.Posts", host.address(), Shards::of(SHARDS, [shard]))?;
    std::future::pending().await
}
