from tasuki.cli import main

if __name__ == "__main__":
    main()
