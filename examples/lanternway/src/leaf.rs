//! A leaf: some shards of the posts, and a ranker. The two services are as they would be for gRPC.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use oncue::Host;
use oncue_names::{Names, Shards};
use oncue_operate::Operator;
use oncue_tonic::Schema;
use tonic::{Request, Response, Status};

use crate::content;
use crate::place::{NAMES_FILE, Place};
use crate::proto::posts_server::{self, Posts, PostsServer};
use crate::proto::ranker_server::{self, Ranker, RankerServer};
use crate::proto::{Author, Candidates, DESCRIPTORS, PostList, Ranked};

pub(crate) const SHARD_COUNT: usize = 4;
/// Each takes 10 ms.
pub(crate) const STEPS_A_SEARCH: u64 = 50;

static SEARCHES: AtomicU64 = AtomicU64::new(0);
static SEARCH_STEPS: AtomicU64 = AtomicU64::new(0);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    place: Place,
    /// The shards of the posts that it serves, of 0 to 3.
    #[arg(long, value_delimiter = ',', required = true)]
    shards: Vec<usize>,
}

struct Index(HashMap<u64, Vec<u64>>);

#[tonic::async_trait]
impl Posts for Index {
    async fn recent(&self, request: Request<Author>) -> Result<Response<PostList>, Status> {
        let Author { user } = request.into_inner();
        let posts = self.0.get(&user).ok_or_else(|| Status::not_found("no such author here"))?;
        Ok(Response::new(PostList { posts: posts.clone() }))
    }
}

struct Model;

#[tonic::async_trait]
impl Ranker for Model {
    async fn best(&self, request: Request<Candidates>) -> Result<Response<Ranked>, Status> {
        let Candidates { viewer, posts } = request.into_inner();
        Ok(Response::new(content::best(viewer, &posts)))
    }

    /// It is a read, so it is dropped at its next `await` once its caller has gone.
    async fn discover(&self, request: Request<Author>) -> Result<Response<Ranked>, Status> {
        let (Author { user }, mut posts) = (request.into_inner(), Vec::new());
        SEARCHES.fetch_add(1, Relaxed);
        for stranger in content::friends(user + 1, STEPS_A_SEARCH) {
            SEARCH_STEPS.fetch_add(1, Relaxed);
            tokio::time::sleep(Duration::from_millis(10)).await;
            posts.extend(content::posts(stranger));
        }
        Ok(Response::new(content::best(user, &posts)))
    }
}

pub(crate) fn run(Arguments { place, shards }: Arguments) -> Result<()> {
    let _spans = crate::spans::record(&place)?;
    let shards = Shards::of(SHARD_COUNT, shards);
    let users = (0..content::USERS).filter(|&user| shards.holds(content::key(user)));
    let index = Index(users.map(|user| (user, content::posts(user))).collect());

    let (schema, operator) = (Schema::new(DESCRIPTORS)?, Operator::bind(place.http())?);
    let host = Host::bind(place.config("leaf")?)?
        .service(schema.service(PostsServer::new(index))?)
        .service(schema.service(RankerServer::new(Model))?)
        .start()?;

    let names = Names::open(place.folder.join(NAMES_FILE))?;
    let announcements = [
        names.announce(posts_server::SERVICE_NAME, host.address(), shards)?,
        names.announce(ranker_server::SERVICE_NAME, host.address(), Shards::stateless())?,
    ];
    let metrics = || {
        let [searches, steps] = [&SEARCHES, &SEARCH_STEPS].map(|it| it.load(Relaxed));
        format!("searches_total {searches}\nsearch_steps_total {steps}\n")
    };
    operator.with_metrics(metrics).before_drain(|| drop(announcements)).start(host).wait();
    Ok(())
}
