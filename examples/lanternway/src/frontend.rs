//! The frontend: it builds one page after another, and checks every answer.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::{join, join_all};
use oncue::{Client, Host, Outcome, PageClass, Time};
use oncue_cache::{Cache, Session, ShardMap, Write};
use oncue_names::Names;
use oncue_tonic::{Channel, Schema, keyed};
use opentelemetry::Context;
use opentelemetry::trace::{FutureExt, TraceContextExt, Tracer, TracerProvider};
use tonic::Request;

use crate::latencies::Latencies;
use crate::place::{MAP_FILE, NAMES_FILE, Place};
use crate::proto::posts_client::PostsClient;
use crate::proto::ranker_client::RankerClient;
use crate::proto::{Author, Candidates, DESCRIPTORS, posts_server, ranker_server};
use crate::{content, store};

/// A ranker takes the posts of this many friends, each of whom cost two calls.
const FRIENDS_A_RANKER: u64 = 7;
pub(crate) const CALLS_A_RANKER: u64 = 2 * FRIENDS_A_RANKER + 1;
/// A line is printed for each of this many parts of the pages.
pub(crate) const PARTS: u64 = 10;
const PAGES_A_SEARCH: u64 = 100;
const PAGES_A_TRACE: u64 = 1000;
const START_TIME: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    place: Place,
    /// How many pages to build.
    #[arg(long)]
    pages: u64,
    /// The calls of each page, rounded down to a multiple of 15.
    #[arg(long)]
    calls: u64,
    /// The time for a whole page.
    #[arg(long)]
    deadline_ms: u64,
}

struct Frontend {
    profiles: Session,
    posts: PostsClient<Channel>,
    rankers: RankerClient<Channel>,
    /// An overload sheds all of its calls before any of a page's.
    background_rankers: RankerClient<Channel>,
}

/// Why each call that a page had to do without has failed. A page is better with a hole than late.
type Holes = Vec<String>;

impl Frontend {
    fn connect(place: &Place, client: &Client) -> Result<Self> {
        let (schema, names) =
            (Schema::new(DESCRIPTORS)?, Names::open(place.folder.join(NAMES_FILE))?);
        let background = client.with_class(PageClass::Background);
        let channel = |service, client| {
            let hosts = names.find(service, client)?;
            hosts.wait_until_whole(START_TIME)?;
            anyhow::Ok(Channel::new(client, &schema, hosts))
        };
        let cache = Cache::new(&ShardMap::load(&place.folder.join(MAP_FILE))?, store::CACHE)?;
        Ok(Self {
            profiles: cache.session(client.clone()),
            posts: PostsClient::new(channel(posts_server::SERVICE_NAME, client)?),
            rankers: RankerClient::new(channel(ranker_server::SERVICE_NAME, client)?),
            background_rankers: RankerClient::new(channel(
                ranker_server::SERVICE_NAME,
                &background,
            )?),
        })
    }

    async fn save_profiles(&self) -> Result<()> {
        let session = self.profiles.with_deadline(oncue::now() + START_TIME);
        for users in Vec::from_iter(0..content::USERS).chunks(100) {
            let save =
                |&user| session.write(Write::set(content::key(user), content::profile(user)));
            for outcome in join_all(users.iter().map(save)).await {
                outcome.into_result()?;
            }
        }
        Ok(())
    }

    /// Builds a page, and for a few viewers searches meanwhile. To drop that call cancels it.
    async fn view(&self, viewer: u64, friends: &[u64], deadline: Time) -> Result<Holes> {
        let search = async {
            let request =
                until(deadline + Duration::from_secs(1), Request::new(Author { user: viewer }));
            let _ = self.background_rankers.clone().discover(request).await;
            std::future::pending().await
        };
        tokio::select! {
            holes = oncue_tonic::page(self.build_page(viewer, friends, deadline)) => holes,
            never = search, if viewer % PAGES_A_SEARCH == PAGES_A_SEARCH - 1 => never,
        }
    }

    /// Reads the friends' profiles and posts, and then has the posts ranked.
    async fn build_page(&self, viewer: u64, friends: &[u64], deadline: Time) -> Result<Holes> {
        let mut holes = Holes::new();
        let keys = friends.iter().map(|&friend| content::key(friend));
        let profiles = self.profiles.with_deadline(deadline).get_many(keys);
        let lists = join_all(friends.iter().map(async |&user| {
            let request = until(deadline, keyed(content::key(user), Author { user }));
            self.posts.clone().recent(request).await
        }));
        let (profiles, lists) = join(profiles, lists).await;

        let mut candidates = Vec::new();
        for ((&friend, profile), list) in friends.iter().zip(profiles).zip(lists) {
            match profile {
                Outcome::Response(Ok(item)) => {
                    let expected = content::profile(friend).into_bytes();
                    ensure!(item.map(|it| it.value) == Some(expected), "a profile is wrong");
                }
                failure => holes.push(format!("a profile: {failure:?}")),
            }
            match list.map(|list| list.into_inner().posts) {
                Ok(posts) if posts == content::posts(friend) => candidates.push(posts),
                Ok(_) => bail!("a list of posts is wrong"),
                Err(status) => holes.push(format!("a list of posts: {}", status.message())),
            }
        }

        let parts = Vec::from_iter(candidates.chunks(FRIENDS_A_RANKER as usize).map(<[_]>::concat));
        let rankings = join_all(parts.iter().map(async |posts| {
            let request = Request::new(Candidates { viewer, posts: posts.clone() });
            self.rankers.clone().best(until(deadline, request)).await
        }));
        for (posts, ranking) in parts.iter().zip(rankings.await) {
            match ranking {
                Ok(it) => ensure!(*it.get_ref() == content::best(viewer, posts), "a rank is wrong"),
                Err(status) => holes.push(format!("a ranking: {}", status.message())),
            }
        }
        Ok(holes)
    }
}

/// A call that sets no timeout has 40 ms. These have what is left of their page's time instead.
fn until<Message>(deadline: Time, mut request: Request<Message>) -> Request<Message> {
    request.set_timeout(deadline - oncue::now());
    request
}

#[tokio::main]
pub(crate) async fn run(Arguments { place, pages, calls, deadline_ms }: Arguments) -> Result<()> {
    let spans = crate::spans::record(&place)?;
    let tracer = spans.tracer("frontend");
    let host = Host::bind(place.config("frontend")?)?.start()?;
    let frontend = Frontend::connect(&place, &host.client())?;
    frontend.save_profiles().await?;

    let (friend_count, mut all) = (calls / CALLS_A_RANKER * FRIENDS_A_RANKER, Latencies::default());
    println!("{}", Latencies::HEADINGS);
    for part in 0..PARTS {
        let (viewers, mut these) =
            (pages * part / PARTS..pages * (part + 1) / PARTS, Latencies::default());
        for viewer in viewers.clone() {
            let friends = Vec::from_iter(content::friends(viewer, friend_count));
            let (started, deadline) =
                (Instant::now(), oncue::now() + Duration::from_millis(deadline_ms));
            let span = viewer.is_multiple_of(PAGES_A_TRACE).then(|| tracer.start("view"));
            let context = span.map_or_else(Context::new, Context::current_with_span);
            let holes = frontend.view(viewer, &friends, deadline).with_context(context).await?;
            these.record(started.elapsed(), &holes);
        }
        println!("{}", these.row(&format!("{} to {}", viewers.start + 1, viewers.end)));
        all.absorb(these);
    }
    println!("{}", all.row(&format!("all {pages}")));
    spans.shutdown()?;
    all.verdict()
}
